"""Checks when the fault driver may force a recovery, and how long it waits for one."""

import itertools
import random
import unittest
from unittest.mock import MagicMock, patch

from .faults import FaultDriver


class ForcedRecoveryTest(unittest.TestCase):
    def setUp(self) -> None:
        self.enterContext(patch("threading.Thread"))
        self.enterContext(patch("shutil.rmtree"))
        self.enterContext(patch("time.sleep"))
        self.enterContext(patch("time.monotonic", side_effect=itertools.count()))
        self.members = [MagicMock(role="storage", node_id="s0")]
        self.cluster = MagicMock(groups=[self.members], coordinators=[MagicMock(role="coordinator", node_id="c0")])
        self.group_status = {"id": 0, "members": ["s0"], "serving": False, "problem": "rebuilding the group"}
        self.cluster.get_status.return_value = {"groups": [self.group_status]}
        self.cluster.run_command.side_effect = self.recover_group
        self.driver = FaultDriver(self.cluster, 1, 0, 0)

    def recover_group(self, *_: str) -> MagicMock:
        self.group_status["problem"] = ""
        return MagicMock()

    def test_recovered_group_must_rebuild_without_an_operator(self) -> None:
        members, coordinators = self.cluster.groups[0], self.cluster.coordinators
        self.driver.inject_fault("empty disk", members[0], members, 0, random.Random(1))

        with self.assertRaisesRegex(TimeoutError, "rebuilt every group"):
            self.driver.inject_fault("three empty disks", coordinators[0], coordinators, 0, random.Random(1))
        self.cluster.run_command.assert_not_called()

    def test_forced_recovery_counts_toward_the_recovery_timeout(self) -> None:
        members = self.cluster.groups[0]
        with patch.object(self.driver, "complete_rebuilds", wraps=self.driver.complete_rebuilds) as complete_rebuilds:
            self.driver.inject_fault("empty coordinators during a join", members[0], members, 0, random.Random(1))

        self.cluster.run_command.assert_called_once()
        (start_time,) = complete_rebuilds.call_args.args
        self.cluster.wait_until_recovered.assert_called_once_with(members + self.cluster.coordinators, start_time)
