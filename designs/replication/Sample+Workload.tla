------------------------------ MODULE Workload ------------------------------
(* Only for the model: what clients send to the library's own machine.       *)
EXTENDS Kinds

KeyLists == UNION {[1..n -> {"k", "b"}] : n \in 1..2} \cup {<<"">>, <<"c", "", "k", "b">>}
Paired(keys) == [i \in 1..2 * Len(keys) |-> IF i % 2 = 1 THEN keys[(i + 1) \div 2] ELSE ToString(i)]

Linking == Each({"link"}, {<<"k", "c">>, <<"b", "d">>})

EveryRead == Each({"mget"}, KeyLists) \cup Each({"get"}, {<<"k">>, <<"b">>, <<"">>})
EveryWrite ==
    Each({"del"}, KeyLists) \cup Each({"mset"}, {Paired(keys) : keys \in KeyLists} \cup {<<"k", "1", Padding(7), "2">>})
    \cup Each({"set", "incrby", "decrby", "follow", "no such op"}, {"k", ""} \X {"1"})
    \cup Each({"set"}, {<<Padding(7), "1">>, <<"k", Padding(7)>>, <<"k", "">>})
    \cup Each({"setif"}, {"k"} \X {"new", Padding(10)} \X {"", "nx"} \X {""} \X {"get"}) \cup Each({"link"}, {"k"} \X {"b", Padding(10)})
EveryBeginning == Each({"set"}, {"k"} \X {"1", "x"}) \cup Each({"mset"}, {<<"k", "1", "b", "yz">>}) \cup Each({"link"}, {"k"} \X {"b", "far"})
AddedWrites == {}

ExamplesOf(kind, client, i, mark) ==
    LET follows == Each({"follow"}, {"k", "b"} \X {mark})
    IN CASE kind = "link"   -> {Request("link", <<"k", "c">>)}
         [] kind = "follow" -> {Request("follow", <<"k", mark>>)}
         [] kind \in {"lease", "remind", "nag", "time", "offer", "link once", "unlink"} -> {Request(kind, <<"k">>)}
         [] kind = "next link once" -> {Numbered(Request("link once", <<"k">>), "s", i)}
         [] kind = "lease b" -> {Request("lease", <<"b">>)}
         [] kind = "remind b" -> {Request("remind", <<"b">>)}
         [] kind = "link b" -> {Request("link", <<"b", "k">>)}
         [] kind = "follow b" -> {Request("follow", <<"b", "-1">>)}
         [] kind = "timed"  -> Each({"lease", "remind"}, {<<"k">>, <<"b">>})
         [] kind = "grab"   -> {Request("setif", <<"k", "-1", "nx", "", "get">>)}
         [] kind = "dbsize" -> {Request("dbsize", <<"">>)}
         [] kind = "scan"   -> {Request("scan", <<"", "0", "", "">>)}
         [] kind = "tell"   -> {Request("tell", <<"k", mark, "k">>)}
         [] kind = "long tell" -> {Request("tell", <<"k", Padding(9), "k", "b", "far", "c">>)}
         [] kind = "lock"   -> {Request("lock", <<"k", "k">>)}
         [] kind = "lock far" -> {Request("lock", <<"k", "far">>)}
         [] kind = "lock b" -> {Request("lock", <<"b", "far">>)}
         [] kind = "lock by b" -> {Request("lock", <<"k", "b">>)}
         [] kind = "lock b by k" -> {Request("lock", <<"b", "k">>)}
         [] kind = "lock once" -> Identified({Request("lock", <<"k", "k">>)}, mark)
         [] kind = "poke"   -> {Request("poke", <<"b", "c">>)}
         [] kind = "get b"  -> {Request("get", <<"b">>)}
         [] kind = "forge"  -> {Request("hear", <<"k", mark>>)}
         [] kind = "tell far" -> {Request("tell", <<"b", mark, "far">>)}
         [] kind = "row"    -> Linking \cup follows
         [] kind = "write"  -> OnStrings(kind, client, i, mark) \cup Linking \cup follows
         [] OTHER           -> OnStrings(kind, client, i, mark)
=============================================================================
