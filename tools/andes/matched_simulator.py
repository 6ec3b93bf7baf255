#!/usr/bin/env python3
"""ANDES with the built-in plant's models and typical values, for `zomara compare-plant`."""

from simulator import serve_requests

if __name__ == "__main__":
    serve_requests(matches_plant=True)
