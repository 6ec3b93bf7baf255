"""Checks that a seed gives the same study on every processor. The argument is the program."""

import os
import re
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

PROGRAM = sys.argv.pop(1)
SCENARIO = Path(__file__).parents[3] / "scenarios/largest-unit-trip.toml"


def read_study_record(disabled_features):
    """Returns the record's files by name. glibc's libm and simd.hpp both obey the tunable."""
    environment = os.environ | {"GLIBC_TUNABLES": f"glibc.cpu.hwcaps={disabled_features}"}
    with tempfile.TemporaryDirectory() as directory:
        command = [PROGRAM, "study", SCENARIO, "--output", directory]
        subprocess.run(command, env=environment, check=True, stdout=subprocess.DEVNULL)
        return {path.name: path.read_bytes() for path in Path(directory).iterdir()}


class ReproducibilityTest(unittest.TestCase):
    def test_record_is_independent_of_vector_width(self):
        expected_files = read_study_record("")
        for disabled_features in ("-AVX512DQ", "-AVX512DQ,-AVX2"):
            files = read_study_record(disabled_features)
            changed_names = [name for name in expected_files if files[name] != expected_files[name]]
            self.assertEqual(changed_names, [], disabled_features)

    def test_program_has_no_vendor_specific_arithmetic(self):
        """The results of these approximations differ between Intel and AMD."""
        command = ["objdump", "--disassemble", "--no-show-raw-insn", "--no-addresses", PROGRAM]
        listing = subprocess.run(command, check=True, capture_output=True).stdout
        self.assertIn(b"sqrt", listing)
        self.assertEqual(re.findall(rb"\tv?(?:rsqrt|rcp)\w+", listing), [])
        self.assertFalse(b"queryCacheSizes_" in listing, "Eigen's sums depend on the cache size")


if __name__ == "__main__":
    unittest.main()
