"""Just after an emptied node has rejoined, it and an intact node cannot restart with the third down.

--control waits 2 s instead of 0.2 s before the third node stops.
"""

import random
import shutil
import sys
import time
import traceback

from membership_support import (
    IS_CONTROL,
    create_nodes,
    describe_node,
    found_cluster,
    remove_flush_record,
    upsert_row,
    wait_for_leader,
    wait_until_voting,
)

ROUND_COUNT = 10


def has_bug() -> bool:
    with create_nodes(12000, 3) as nodes:
        found_cluster(nodes)
        assert upsert_row(nodes[0], "row")
        for round_index in range(ROUND_COUNT):
            leader = wait_for_leader(nodes)
            emptied = random.choice([leader, leader, *nodes])
            stopped, intact = random.sample([node for node in nodes if node is not emptied], 2)
            emptied.stop()
            shutil.rmtree(emptied.directory)
            if round_index % 2:
                remove_flush_record(emptied)
            time.sleep(random.choice([0, 0.1]))
            emptied.start()
            assert wait_until_voting(nodes, 60)
            time.sleep(2 if IS_CONTROL else 0.2)
            stopped.stop()
            time.sleep(random.random() * 0.5)
            for node in (emptied, intact):
                node.stop()
            emptied.start()
            intact.start()
            if not wait_until_voting([emptied, intact], 15):
                print(f"round {round_index}:", describe_node(emptied))
                return True
            stopped.start()
            assert wait_until_voting(nodes, 60)
        return False


try:
    exit_code = int(has_bug())
except Exception:
    traceback.print_exc()
    exit_code = 2
sys.exit(exit_code)
