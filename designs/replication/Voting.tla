------------------------------- MODULE Voting -------------------------------
(* Elections, with a pre-vote, and the handing over of the lead.             *)
EXTENDS Entries

(*
--mpcal Voting {
    part Voting(ref election, ref quiet, ref settle)
    variables
        votes = {},
        bid = NoBid,        \* the best that this node has seen; see Failover.tla
        draining = FALSE,   \* the operator wants this node to stop leading
        heir = 0,           \* the node to which the lead is being handed,
        grace = 0;          \* and the beats that are left for that
    { either { HandOver(); } or { Resign(); } or { Lead(); } or { Open(); } or { Stand(); } or { Timeout(); } or { Suspect(); }; }

    \* A pre-vote: it changes no term, so a node that cannot win disturbs nobody.
    macro Canvass(kind) {
        role := "hopeful";
        votes := {self};
        earlyCast := [to |-> Node \ {self}, body |-> [type |-> kind, from |-> self, term |-> term, lineage |-> lineage,
                      index |-> LogLast(log), logTerm |-> LastTerm(log, baseTerm)]];
    }

    macro Timeout() {
        await role # "leader" /\ ~draining /\ ~resting;
        await Expired(election);
        if (leader # 0) { await Expired(quiet); };
        \* A node that has just started gives the preferred one time to win.
        if (role = "new" /\ self # Preferred) { await Expired(settle); };
        Restart(election);
        if (skips > 0) { skips := skips - 1; }
        else {
            ForgetLeader();
            if (applied # Hollow) { Canvass("canvass"); };
        };
    }

    macro Support(m) {
        early[m.from] := [type |-> "support", from |-> self, term |-> term, lineage |-> lineage, nonce |-> nonces[self], blank |-> blank];
    }

    macro OnCanvass(m) {
        Rouse();
        if (role # "leader" /\ MayLead(m, log, baseTerm, applied)) {
            if (leader \in {0, m.from}) { Support(m); } else if (Expired(quiet)) { Support(m); };
        };
    }

    macro Suspect() {
        await role = "follower" /\ leader # 0;
        await down[leader];
        Restart(election);
        ForgetLeader();
        if (bid # NoBid) { Support(bid); }
        else if (applied # Hollow /\ ~draining) {
            bid := [from |-> self, logTerm |-> LastTerm(log, baseTerm), index |-> LogLast(log)];
            Canvass("bid");
        };
    }

    \* A node that still has a leader keeps the bid until it suspects that leader too, or hears from it.
    macro OnBid(m) {
        Rouse();
        with (offer = [from |-> m.from, logTerm |-> m.logTerm, index |-> m.index]) {
            if (m.term >= term /\ MayLead(m, log, baseTerm, applied) /\ Outbids(offer, bid, Replicas)) {
                bid := offer;
                if (leader = 0) {
                    if (role = "hopeful") { role := "follower"; };
                    Support(m);
                };
            };
        };
    }

    macro Campaign() {
        EnterTerm(term + 1);
        role := "candidate";
        votes := {self};
        Restart(election);
        cast := [to |-> Node \ {self}, body |-> [type |-> "ask", from |-> self, term |-> term, lineage |-> lineage, boot |-> nonce,
                 index |-> LogLast(log), logTerm |-> LastTerm(log, baseTerm), names |-> nonces]];
    }

    macro Stand() {
        await role = "hopeful" /\ Quorum(votes, nonces, blanks, spared);
        Campaign();
    }

    macro OnSupport(m) {
        if (role = "hopeful") {
            if (m.term > term) { EnterTerm(m.term); };
            votes := votes \cup {m.from};
            Note(m);
        };
    }

    \* A node votes only as it enters a term, so it need not store for whom.
    macro OnAsk(m) {
        if (m.term > term /\ MayLead(m, log, baseTerm, applied) /\ (sure \/ m.names[self] = nonce)) {
            Follow(m.term);
            Restart(election);
            net[m.from] := [type |-> "vote", from |-> self, term |-> term, lineage |-> lineage, boot |-> m.boot,
                            nonce |-> nonces[self], blank |-> blank];
        };
    }

    macro OnVote(m) {
        if (role = "candidate" /\ m.boot = nonce) {
            votes := votes \cup {m.from};
            Note(m);
        };
    }

    macro AppendJoin(cut) {
        named := nonces;
        log := LogAppend(log, [term |-> term, cmd |-> Join(nonces, LevelChange(logLevel, Wanted(logLevel, known, limit)), cut, lineage)]);
        logLevel := Wanted(logLevel, known, limit);
        joined := LogLast(log);
        unsent := unsent + Weight(Join(nonces, 0, cut, lineage));
    }

    macro Lead() {
        await role = "candidate" /\ Quorum(votes, nonces, blanks, spared);
        role := "leader";
        KnowLeader(self);
        votes := {};
        sent := [term |-> term, index |-> LogLast(log)];
        known := [Zeros EXCEPT ![self] = Level];
        logLevel := 0;
        AppendJoin("");
        first := joined;
        match := Zeros;
        holds := Zeros;
        next := Zeros;
        tries := 0;
        lastTry := Zeros;
        cursors := [p \in Node |-> NoCursor];
        brake := Zeros;
        crowded := {};
        cramped := 0;
        silent := Zeros;
        inStep := Node \ {self};
        fan := Node \ {self};
        due := {};
        laggards := {};
        heir := 0;
        confirmed := round;
        Restart(election);
        Restart(quiet);
    }

    \* The leader serves once it has applied its whole log and owes no older replies.
    macro Open() {
        await role = "leader" /\ ~serving /\ applied = LogLast(log);
        await reads = <<>> /\ later = <<>> /\ writes = <<>>;
        serving := TRUE;
        served := term;
        logLevel := level;
        bulky := 0;
        InheritBackup();
        logged := kept;
        lateTokens := <<>>;  \* a snapshot may have passed over their replies
        stuckKeys := <<>>;
        Restart(patience);
    }

    \* Beat rearms the election timer for as long as a quorum answers. Followers that are only slow get longer.
    macro Resign() {
        await role = "leader" /\ ~resting;
        await Expired(election);
        if (~Expired(quiet)) { AwaitSuspect(); };
        Restart(election);
        Follow(term);
    }

    \* The leader takes no requests until it has handed over, or its grace has run out.
    macro NameHeir(p) {
        heir := p;
        grace := HandoverBeats;
    }

    macro HandOver() {
        await role = "leader" /\ heir # 0 /\ match[heir] = LogLast(log);
        await reads = <<>> /\ later = <<>> /\ writes = <<>>;
        early[heir] := [type |-> "takeover", from |-> self, term |-> term, lineage |-> lineage];
        Restart(election);
        Follow(term);
    }
}
*)
=============================================================================
