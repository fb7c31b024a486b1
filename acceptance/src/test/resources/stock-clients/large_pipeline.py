"""Usage: large_pipeline.py HOST PORT PREFIX. Prints the counter and the number of correct reads of one pipeline."""

import importlib
import sys


def run_pipeline(host: str, port: int, prefix: str) -> None:
    # The type check must also pass where redis-py is not installed.
    client = importlib.import_module("redis").Redis(host, port)
    value = b"x" * 300_000
    pipeline = client.pipeline(transaction=False).incr(f"{prefix}:counter")
    keys = [f"{prefix}:{index}" for index in range(120)]
    for key in keys:
        pipeline.set(key, value).get(key)
    replies = pipeline.execute()
    print(int(client.get(f"{prefix}:counter")), replies.count(value))
    for key in keys:
        client.delete(key)


if __name__ == "__main__":
    run_pipeline(sys.argv[1], int(sys.argv[2]), sys.argv[3])
