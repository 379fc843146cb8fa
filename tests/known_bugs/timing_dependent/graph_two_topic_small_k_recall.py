"""On a graph, rare queries between two topics have a recall below 0.95 at k = 5.

--control draws the common queries like the rows.
"""

from recall_support import run_reproduction

if __name__ == "__main__":
    run_reproduction("graph", topic_count=200, k=5)
