"""`Proof.covers` with no matching entry in `objects` is documented as absence, so it must not hold for a live key.

The proofs come from `history(from_version=latest + 1)` and `get(version=latest + 1)`. `--control` uses the latest version.
"""

import contextlib

import jesper

from regressions.harness.pool import Pool

ADDRESS = "lab-00:raw/sample"


def check_proofs(pool, is_control):
    client, failures = jesper.Client(str(pool.get_config())), []
    client.create_namespace("raw", shared=True)
    version = client.put(ADDRESS, b"12.5").version + (0 if is_control else 1)
    client.history(ADDRESS, from_version=version, proof=pool.root / "history.proof")
    with contextlib.suppress(jesper.NotFoundError):
        client.get(ADDRESS, version=version, proof=pool.root / "get.proof")
    for name in ["history.proof", "get.proof"]:
        proof = jesper.verify_proof(pool.root / name, pool.directory / "pool.toml")
        if proof.covers(ADDRESS) and not proof.objects:
            failures.append(
                f"{name}: expected the live version in `objects`, or covers() == False; got {proof} and covers() == True"
            )
    return failures


def test_proof_covers_live_key_as_absent(is_control):
    with Pool() as pool:
        pool.start_all()
        violation = check_proofs(pool, is_control)
    assert not violation, violation
