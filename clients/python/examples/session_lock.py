import uuid

from shardgate import AsyncSession, Transaction, commands

from .player import GOLD_FIELD, get_player_key

OWNER_FIELD = "owner"
# The gold in memory at the owner's last save. It is stored, because the outcome of that save may be unknown.
SAVED_GOLD_FIELD = "savedGold"
VERSION_GUARD_INDEX = 0


class SessionLock:
    """A game server that has lost the lock cannot overwrite its successor's data. Await each call before the next.

    Purchases and trades change the stored gold without the lock, so a save adds the change of the gold in memory. Do
    not apply their results to the profile in memory as well.
    """

    def __init__(self, session: AsyncSession, player_id: str, lease_millis: int = 30_000) -> None:
        self._session = session
        self._lock_key = get_player_key(player_id, "lock")
        self._profile_key = get_player_key(player_id, "profile")
        self._lease_renewal = commands.expire_key(self._lock_key, lifetime_millis=lease_millis)
        self._owner_id = ""
        self._loaded_gold = "0"

    async def acquire_profile(self) -> dict[str, str] | None:
        """Takes the lock and returns the profile, or returns None while the lease of another owner lasts."""
        # With a new ID for each attempt, a delayed attempt cannot make an outdated profile the owner again.
        new_owner_id = str(uuid.uuid4())
        result = await self._session.execute_command(
            Transaction()
            .require_field_missing(self._lock_key, OWNER_FIELD)
            .add_command(commands.set_field(self._lock_key, OWNER_FIELD, new_owner_id))
            .add_command(self._lease_renewal)
            .build_command()
        )
        if not result.is_applied:
            return None
        # This is a separate read, because the reply of a write is logged and stored.
        profile = await self._session.execute_command(commands.get_all_fields(self._profile_key))
        self._owner_id = new_owner_id
        self._loaded_gold = profile.get(GOLD_FIELD, "0")
        return profile

    async def save_profile(self, fields: dict[str, str]) -> bool:
        """Writes fields and renews the lease. After an exception, save again. After False, discard the profile."""
        while True:
            version_read = commands.get_key_version(self._lock_key)
            lock_read = commands.get_all_fields(self._lock_key)
            snapshot = await self._session.execute_command(
                Transaction().add_command(version_read).add_command(lock_read).build_command().with_fresh_read()
            )
            lock = snapshot.get_result(lock_read)
            if lock.get(OWNER_FIELD) != self._owner_id:
                return False
            # Every takeover and save changes the version, so a delayed save cannot follow a newer one either.
            save = Transaction().require_version(self._lock_key, snapshot.get_result(version_read))
            self._add_changes(save, fields, int(lock.get(SAVED_GOLD_FIELD, self._loaded_gold)))
            result = await self._session.execute_command(save.add_command(self._lease_renewal).build_command())
            if result.is_applied:
                return True
            if result.failed_guard_index != VERSION_GUARD_INDEX:
                await self.release_lock()
                return False

    async def release_lock(self) -> bool:
        """Returns False if the lock was lost before."""
        result = await self._session.execute_command(
            Transaction()
            .require_field(self._lock_key, OWNER_FIELD, "EQ", self._owner_id)
            .add_command(commands.delete_keys(self._lock_key))
            .build_command()
        )
        return result.is_applied

    def _add_changes(self, save: Transaction, fields: dict[str, str], saved_gold: int) -> None:
        other_fields = dict(fields)
        gold = other_fields.pop(GOLD_FIELD, None)
        if gold is not None:
            gold_change = int(gold) - saved_gold
            save.require_field(self._profile_key, GOLD_FIELD, "GE", -gold_change)
            save.add_command(commands.increment_field(self._profile_key, GOLD_FIELD, gold_change))
            save.add_command(commands.set_field(self._lock_key, SAVED_GOLD_FIELD, gold))
        if other_fields:
            save.add_command(commands.set_fields(self._profile_key, other_fields))
