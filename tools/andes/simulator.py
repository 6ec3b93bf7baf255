#!/usr/bin/env python3
"""ANDES as the program of `zomara study --simulator`. See docs/simulators.md."""

import json
import os
import sys
import traceback


def serve_requests(matches_plant: bool) -> None:
    # Standard output carries only replies, whatever the libraries print.
    replies = os.fdopen(os.dup(sys.stdout.fileno()), "w")
    os.dup2(sys.stderr.fileno(), sys.stdout.fileno())
    # NumPy reads these when it is imported.
    os.environ.update(OMP_NUM_THREADS="1", OPENBLAS_NUM_THREADS="1", MKL_NUM_THREADS="1")
    try:
        from simulation import Simulation

        for line in sys.stdin:
            request = json.loads(line)
            if request["type"] == "start":
                simulation = Simulation(request, matches_plant)
                reply = {"load_scale": simulation.load_scale, "supports_network_events": True}
            else:
                outputs = simulation.advance_time(request)
                reply = {name: value.round(9).tolist() for name, value in outputs.items()}
            print(json.dumps(reply, allow_nan=False), file=replies, flush=True)
    except Exception as error:
        traceback.print_exc()
        print(json.dumps({"error": f"{type(error).__name__}: {error}"}), file=replies, flush=True)
        sys.exit(1)


if __name__ == "__main__":
    serve_requests(matches_plant=False)
