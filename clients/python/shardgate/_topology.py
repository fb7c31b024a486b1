from binascii import crc_hqx
from collections.abc import Container

from .decoders import decode_bytes, decode_integer, decode_list

_SLOT_COUNT = 16384
SHARD_ID_LIMIT = _SLOT_COUNT * (2 * _SLOT_COUNT - 1)

# The shard of a key whose pool is unknown.
NO_SHARD = -1


def get_hash_tag(key: bytes) -> bytes:
    """Returns the whole key if it has no hash tag."""
    start = key.find(b"{") + 1
    end = key.find(b"}", start)
    return key[start:end] if 0 < start < end else key


def list_ancestor_ids(shard_id: int) -> list[int]:
    """Returns the parent first. A root's descendants form a binary heap; node n has the ID root_id + 16384 * (n - 1)."""
    node = shard_id // _SLOT_COUNT + 1
    return [shard_id % _SLOT_COUNT + _SLOT_COUNT * ((node >> level) - 1) for level in range(1, node.bit_length())]


class Topology:
    """The cluster that the first router named. Pools and splits are only added, so it is never wrong, only incomplete."""

    def __init__(self) -> None:
        self.cluster_id = 0
        # The summary of a session that begins now.
        self.start_summary = 1
        self.split_shard_ids: set[int] = set()
        self._has_pools = False
        self._root_ids_by_pool: dict[bytes, range] = {}

    def read_handshake(self, reply: object) -> None:
        """Reads the reply to MULTIPLEX. Raises for another cluster, in which the sessions' sequences are invalid."""
        cluster_id, shard_count, named_pools = decode_list(reply)
        if self._root_ids_by_pool and cluster_id != self.cluster_id:
            raise ValueError(f"the router has {cluster_id=}, expected cluster_id={self.cluster_id}")
        self.cluster_id = decode_integer(cluster_id)
        self._has_pools = (self.cluster_id >> 48) & 0x7FFF > _SLOT_COUNT
        self.read_pools([[b"default", shard_count], *decode_list(named_pools)])

    def read_pools(self, pools: object) -> None:
        for name, shard_count in map(decode_list, decode_list(pools)):
            first_id = sum(map(len, self._root_ids_by_pool.values()))
            root_ids = range(first_id, first_id + decode_integer(shard_count))
            self._root_ids_by_pool.setdefault(decode_bytes(name), root_ids)

    def add_shard(self, shard_id: int) -> None:
        self.split_shard_ids.update(list_ancestor_ids(shard_id))

    def find_shard_id(self, hash_tag: bytes, other_split_ids: Container[int] = ()) -> int:
        """Returns the smallest known shard that contains hash_tag. Only one session knows other_split_ids."""
        has_pool_name = self._has_pools and hash_tag.startswith(b"@") and b":" in hash_tag
        root_ids = self._root_ids_by_pool.get(hash_tag[1 : hash_tag.index(b":")] if has_pool_name else b"default")
        if root_ids is None:
            return NO_SHARD
        slot = crc_hqx(hash_tag, 0) % _SLOT_COUNT
        root_index = ((slot + 1) * len(root_ids) - 1) // _SLOT_COUNT
        first_slot = root_index * _SLOT_COUNT // len(root_ids)
        end_slot = (root_index + 1) * _SLOT_COUNT // len(root_ids)
        shard_id = root_ids[root_index]
        node = 1
        while shard_id in self.split_shard_ids or shard_id in other_split_ids:
            middle_slot = (first_slot + end_slot + 1) // 2
            if slot < middle_slot:
                node, end_slot = 2 * node, middle_slot
            else:
                node, first_slot = 2 * node + 1, middle_slot
            shard_id = root_ids[root_index] + _SLOT_COUNT * (node - 1)
        return shard_id
