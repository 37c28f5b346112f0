"""Sends each line of its input as a command or a pipeline, as `caller` in libraries_test.go describes: caller.py LIBRARY PORT IS_CLUSTER."""

import asyncio
import inspect
import sys

import redis
import redis.asyncio
from redis.exceptions import AskError, ClusterError, TryAgainError


def text(reply):
    if isinstance(reply, redis.ResponseError) and not isinstance(reply, (AskError, ClusterError, TryAgainError)):
        said = str(reply).rpartition(" of pipeline caused error: ")[2]
        return said if said.split()[0].isupper() else f"ERR {said}"  # the library drops that word
    if isinstance(reply, Exception):
        return f"failed: {reply}"
    return "OK" if reply is True else "" if reply is None else str(reply)


def send(to, words):
    return to.fcall(*words[1:]) if words[0] == "FCALL" else to.execute_command(*words)


async def result(call):
    return await call if inspect.isawaitable(call) else call


async def run(db, commands):
    if len(commands) == 1:
        return [await result(send(db, commands[0]))]
    pipeline = db.pipeline(transaction=False)
    for words in commands:
        send(pipeline, words)
    return await result(pipeline.execute(raise_on_error=False))


async def main():
    module = redis.asyncio if sys.argv[1].endswith("asyncio") else redis
    db = (module.RedisCluster if sys.argv[3] == "true" else module.Redis)(host="127.0.0.1", port=int(sys.argv[2]), decode_responses=True)
    while line := await asyncio.to_thread(sys.stdin.readline):
        commands = [command.split() for command in line.split("\t")]
        try:
            replies = [text(reply) for reply in await run(db, commands)]
        except Exception as error:
            replies = [text(error)] if len(commands) == 1 else [f"failed: {error}"] * len(commands)
        print("\t".join(replies), flush=True)


asyncio.run(main())
