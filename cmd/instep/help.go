package main

// This file has the longer text of each command's --help. Indented lines are not rewrapped.

const description = `Check a design, compile it, run it as a cluster, and check that each run stayed inside it.

Exit codes: 0 good, 1 a violation, 2 bad input, 3 incomplete (gaps, or a limit was reached).`

func (*demoCmd) Help() string {
	return `It starts 15 processes on loopback, in a temporary folder, and removes all of that at the end. It needs the go command.`
}

func (*newCmd) Help() string {
	return `The folder gets a module, its TLC configuration and an instep.toml. docs/tutorial.md goes on from there.

	instep new tickets
	instep new kv --from kv`
}

func (*checkCmd) Help() string {
	return `It visits every reachable state of PlusCal, MPCal or plain TLA+, with the faults and splits that the design declares, and prints a shortest counterexample. See docs/checking.md.

	instep check lock
	instep check kv --config walk5.cfg --walks 100000 --seed 7
	instep check tickets --save bug.json`
}

func (*splitCmd) Help() string {
	return `It compares the clients' histories with and without the design's early sends, lazy writes and cuts. A pass is saved in splits.sum, which build requires. See docs/splitting.md.

	instep split kv`
}

func (*mutateCmd) Help() string {
	return `It drops assignments, sends and guards, flips comparisons and moves numbers by one, in compiled code only. A mutant that passes every check shows what the properties or the bounds cannot see. Exit code 1 means that some survived. See docs/coverage.md.

	instep mutate lock
	instep mutate kv --in Commit,OnAck
	instep mutate kv --lines 200-260 --quick`
}

func (*simulateCmd) Help() string {
	return `Each seed is one run of the compiled nodes on a simulated network, disk and clock. Requests are drawn from the design's commands or its ports' types, and faults are of the kinds that its checks allow. A run fails if a step fails, if its recording leaves the design or breaks an invariant, or if the replies do not fit the design's specification. Exit code 3 means that some answer was not judged, or that no valid request of some kind was drawn. It needs the go command. See docs/testing.md.

	instep simulate register
	instep simulate lock --seeds 2000
	instep simulate lock --seed 17`
}

func (*exportCmd) Help() string {
	return `It writes NAME_tlc.tla and NAME_tlc.cfg, with the constants filled in and the fault steps included.

	instep export lock -o lock-tlc`
}

func (*buildCmd) Help() string {
	return `It runs the checks that have not passed in this form, and generates Go. It needs the go command. Constants come from instep.toml. See docs/compiling.md.

	instep build kv -o kv-node
	instep build kv --emit gen --explain`
}

func (*upCmd) Help() string {
	return `It builds the design, and returns when every group serves. The processes run on until "instep down". See docs/operating.md.

	instep up kv --dir D --groups 3
	instep up --dir D`
}

func (*statusCmd) Help() string {
	return `It lists each node's address, role and lag, and the variables that the design marks @status, and then the verdict so far.
The exit code is 3 if a group does not serve.

	instep status --dir D`
}

func (*downCmd) Help() string {
	return `Each process writes its checkpoints first. The data stays, and "instep up --dir D" starts the cluster again.

	instep down --dir D`
}

func (*callCmd) Help() string {
	return `It is for a design whose ports speak JSON. For the store, use a Redis client. See docs/settings.md.

	instep call --dir D '"take"'
	instep call --dir D --node 3 '{"op": "read", "token": 1, "value": 0}'`
}

func (*proxyCmd) Help() string {
	return `Run it beside the application, and connect with a plain client, not a cluster's. It numbers each write, follows leaders, and resends safely. It runs until it is interrupted. See docs/proxy.md.

	instep proxy 127.0.0.1:7000 --listen 127.0.0.1:6379
	instep proxy db1:7000 db2:7000 --listen 127.0.0.1:6379 --cacert ca.pem`
}

func (*planCmd) Help() string {
	return `It starts nothing: copy the folder to each machine, and run its bin/node there. The file is TOML, with a [[machine]] table of name and address for each. See docs/operating.md.

	instep plan kv machines.toml --dir D`
}

func (*restartCmd) Help() string {
	return `Processes that share no group go together. A round begins only when its groups are whole.

	instep restart --dir D --machine m2`
}

func (*setCmd) Help() string {
	return `Hosts restart in turn if the settings need that, as all but strict_writes and repair_after do. Exit code 3 means that they are not in force yet. See docs/operating.md.

	instep set --dir D memory_mib=4096 strict_writes=true`
}

func (*tokenCmd) Help() string {
	return `Whoever has the token can get the cluster's credentials. See docs/resizing.md.

	instep token --dir D`
}

func (*joinCmd) Help() string {
	return `It fills the folder, and then stays in the foreground. The same command starts the machine later, when the token has expired. See docs/resizing.md.

	instep join 10.0.0.1:7061 --token T --dir D --machine m6 --address 10.0.0.6`
}

func (*resizeCmd) Help() string {
	return `One node of a group moves at a time, with its data. Exit code 3 means that it is not finished: run it again. See docs/resizing.md.

	instep resize --dir D --add m6,m7 --remove m2`
}

func (*replaceCmd) Help() string {
	return `Afterwards, copy cluster.toml, bin and design to the new machine, and run it without --found. Exit code 3 means that it must not start yet. See docs/repairing.md.

	instep replace --dir D m3=10.0.0.9`
}

func (*trustCmd) Help() string {
	return `This is a last resort: acknowledged writes that none of these nodes holds are lost. First try a blank replacement in each empty seat. See docs/repairing.md.

	instep trust --dir D --accept-loss 5 6 7`
}

func (*loadCmd) Help() string {
	return `It reports the rate and the latencies. The store gets GET and SET, and a wrong answer is found, as is one that is stale by more than a write's latency. Another design gets requests that are drawn from its commands or types. See docs/testing.md.

	instep load --dir D --preload --rate 100000 --duration 1m
	instep load --merge 0.json,1.json`
}

func (*chaosCmd) Help() string {
	return `It kills, pauses and cuts off a cluster's processes, and wipes and damages their disks. Do not aim it at data that has no other copy. See docs/testing.md.

	instep chaos --dir D --duration 10m --faults kill,pause,isolate`
}

func (*judgeCmd) Help() string {
	return `It runs the clients of "instep chaos" and makes no faults, so the cluster may span machines. The design needs a specification. If that has keys, it can run beside other loads. Ctrl-C ends it early, with a verdict. See docs/testing.md.

	instep judge --dir D --duration 5m`
}

func (*verifyCmd) Help() string {
	return `It replays each recorded step from the design's source, and names the first event that the design does not allow. The cluster may be running. On several machines it asks their checkers, unless --replay is given. Exit code 3 means that events are missing. See docs/recording.md.

	instep verify --dir D
	instep verify --dir D --design other --html report.html`
}

func (*logCmd) Help() string {
	return `Events are numbered as verify numbers them. See docs/recording.md.

	instep log --dir D --node 3 --from 81190 --to 81204
	instep log --dir D --node 3 --at 81204 --eval 'LogLast(log)'`
}
