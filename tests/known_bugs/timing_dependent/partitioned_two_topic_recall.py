"""On the default index, rare queries between two topics have a recall below 0.95 at k = 10.

--control draws the common queries like the rows.
"""

from recall_support import run_reproduction

if __name__ == "__main__":
    run_reproduction("partitioned", topic_count=20, k=10)
