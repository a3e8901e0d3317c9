"""Holds a job back without a race."""

WORKER = "lab-05.n00"
# A job with these options waits for as long as WORKER is stopped.
WORKER_OPTIONS = ["--labs=lab-05", "--verify=none"]
