// Sends each line of its input as a command or a pipeline, as `caller` in libraries_test.go describes: caller.js LIBRARY PORT IS_CLUSTER.
const [library, port, isCluster] = process.argv.slice(2).map((word, i) => (i ? JSON.parse(word) : word));
const host = "127.0.0.1";

async function ioredis() {
  const Redis = require("ioredis");
  const db = (isCluster ? new Redis.Cluster([{ host, port }]) : new Redis(port, host)).on("error", () => {});
  const send = ([name, ...args]) => db[name.toLowerCase()](...args);
  const pipeline = (commands) => {
    const results = db.pipeline(commands.map(([name, ...args]) => [name.toLowerCase(), ...args])).exec();
    return commands.map((_, i) => results.then((all) => (all[i][0] ? Promise.reject(all[i][0]) : all[i][1])));
  };
  return { send, pipeline, ReplyError: Redis.ReplyError };
}

async function nodeRedis() {
  const { createClient, createCluster, ErrorReply } = require("redis");
  const url = `redis://${host}:${port}`;
  const db = await (isCluster ? createCluster({ rootNodes: [{ url }] }) : createClient({ url })).on("error", () => {}).connect();
  const send = (words) => {
    if (words[0] == "FCALL") return db.fCall(words[1], { keys: [words[3]], arguments: words.slice(4) });
    return isCluster ? db.sendCommand(words[1], false, words) : db.sendCommand(words);
  };
  // After a redirect, sendCommand would pass the calls of its other methods.
  const pipeline = (commands) => commands.map((words) => (words[0] == "FCALL" ? send(words) : db[words[0]](...words.slice(1))));
  return { send, pipeline, ReplyError: ErrorReply };
}

(async () => {
  const { send, pipeline, ReplyError } = await (library == "ioredis" ? ioredis() : nodeRedis());
  for await (const line of require("readline").createInterface({ input: process.stdin })) {
    const commands = line.split("\t").map((command) => command.split(" "));
    const calls = commands.length > 1 ? pipeline(commands) : commands.map(send);
    const replies = await Promise.all(calls.map((call) => call.catch((error) => (error instanceof ReplyError ? "" : "failed: ") + error.message)));
    console.log(replies.map((reply) => String(reply ?? "").split("\n")[0]).join("\t"));
  }
})();
