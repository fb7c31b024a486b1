"""Usage: load.py HOST PORT NAME. StockClientFaultTest describes the load and its output."""

import importlib
import sys
import time

BATCH_SIZE = 20


def run_load(host: str, port: int, name: str) -> None:
    # The type check must also pass where redis-py is not installed.
    redis = importlib.import_module("redis")
    client = redis.Redis(host, port)
    try:
        refusal = client.incr(name)
    except redis.ResponseError as error:
        refusal = str(error).split()[0]
    key_count = len(set(client.scan_iter("key:*")))
    field_count = len(set(client.hscan_iter("hash")))

    increment_count = 0
    is_stopped = False
    while not is_stopped:
        pipeline = client.pipeline(transaction=False)
        for index in range(increment_count, increment_count + BATCH_SIZE):
            pipeline.execute_command("SESSION", "NEW", "REQID", f"order-{index}", "INCR", name)
        try:
            is_stopped = pipeline.exists("stop").execute()[-1] == 1
            increment_count += BATCH_SIZE
        except redis.RedisError as error:
            print(error, file=sys.stderr)
            time.sleep(0.05)
    print(refusal, key_count, field_count, increment_count)


if __name__ == "__main__":
    run_load(sys.argv[1], int(sys.argv[2]), sys.argv[3])
