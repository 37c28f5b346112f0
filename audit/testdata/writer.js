// Keeps setting a key, with the settings of docs/store.md, and prints each reply: writer.js LIBRARY ADDRESS...
const [library, ...addresses] = process.argv.slice(2);

function ioredis() {
  const { Cluster } = require("ioredis");
  const settings = { slotsRefreshInterval: 250, slotsRefreshTimeout: 200, redisOptions: { socketTimeout: 1600 } };
  return new Cluster(addresses, settings).on("error", () => {});
}

function nodeRedis() {
  const { createCluster } = require("redis");
  const settings = {
    topologyRefreshOnReconnectionAttemptStrategy: 100,
    commandOptions: { timeout: 500 },
    defaults: { pingInterval: 500, socket: { socketTimeout: 1600, reconnectStrategy: 100 } },
  };
  return createCluster({ rootNodes: addresses.map((address) => ({ url: `redis://${address}` })), ...settings }).on("error", () => {}).connect();
}

(async () => {
  const db = await (library == "ioredis" ? ioredis() : nodeRedis());
  for (;;) {
    await db.set("library", "v").then(console.log, () => {});
    await new Promise((wake) => setTimeout(wake, 10));
  }
})();
