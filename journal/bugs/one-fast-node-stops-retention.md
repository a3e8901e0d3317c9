# One node with a fast clock stopped retention

- **Found by** a model acting as tester: expired versions stayed while the lab's first directory node was an hour fast.
- **Cause:** only the first directory node that answered did maintenance, and the writer refused its request ids.
- **Fix:** the other directory nodes run every pass too, at ten times the interval. That also covers a first node without a route to other labs.
- **Cost:** up to 20% more passes, and retention is up to ten intervals late during such a fault.
- **Test:** `test_one_fast_node_stops_retention`.
