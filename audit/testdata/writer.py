"""Keeps setting a key, with the settings of docs/store.md, and prints each reply: writer.py LIBRARY ADDRESS..."""

import contextlib
import sys
import time

import redis

host, port = sys.argv[2].split(":")
db = redis.RedisCluster(host, int(port), socket_timeout=0.5, socket_connect_timeout=0.25)
while True:
    with contextlib.suppress(redis.RedisError, redis.exceptions.RedisClusterException):
        print(db.set("library", "v"), flush=True)
    time.sleep(0.01)
