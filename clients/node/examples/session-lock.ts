import { randomUUID } from "node:crypto";
import { type Command, commands, type Session, Transaction } from "@shardgate/client";
import { GOLD_FIELD, getPlayerKey } from "./player.js";

const OWNER_FIELD = "owner";
/** The gold in memory at the owner's last save. It is stored, because the outcome of that save may be unknown. */
const SAVED_GOLD_FIELD = "savedGold";
const VERSION_GUARD_INDEX = 0;

/**
 * A game server that has lost the lock cannot overwrite its successor's data. Await each call before the next.
 *
 * Purchases and trades change the stored gold without the lock, so a save adds the change of the gold in memory. Do not
 * apply their results to the profile in memory as well.
 */
export class SessionLock {
  private readonly lockKey: string;
  private readonly profileKey: string;
  private readonly leaseRenewal: Command<boolean>;
  private ownerId = "";
  private loadedGold = "0";

  constructor(
    private readonly session: Session,
    playerId: string,
    leaseMillis = 30_000,
  ) {
    this.lockKey = getPlayerKey(playerId, "lock");
    this.profileKey = getPlayerKey(playerId, "profile");
    this.leaseRenewal = commands.expireKey(this.lockKey, leaseMillis);
  }

  /** Takes the lock and returns the profile, or returns null while the lease of another owner lasts. */
  async acquireProfile(): Promise<Map<string, string> | null> {
    // With a new ID for each attempt, a delayed attempt cannot make an outdated profile the owner again.
    const newOwnerId = randomUUID();
    const acquisition = new Transaction()
      .requireFieldMissing(this.lockKey, OWNER_FIELD)
      .addCommand(commands.setField(this.lockKey, OWNER_FIELD, newOwnerId))
      .addCommand(this.leaseRenewal);
    if (!(await this.session.executeCommand(acquisition.buildCommand())).isApplied) return null;
    // This is a separate read, because the reply of a write is logged and stored.
    const profile = await this.session.executeCommand(commands.getAllFields(this.profileKey));
    this.ownerId = newOwnerId;
    this.loadedGold = profile.get(GOLD_FIELD) ?? "0";
    return profile;
  }

  /** Writes `fields` and renews the lease. After an exception, save again. After false, discard the profile. */
  async saveProfile(fields: Map<string, string>): Promise<boolean> {
    while (true) {
      const versionRead = commands.getKeyVersion(this.lockKey);
      const lockRead = commands.getAllFields(this.lockKey);
      const snapshot = await this.session.executeCommand(
        new Transaction().addCommand(versionRead).addCommand(lockRead).buildCommand().withFreshRead(),
      );
      const lock = snapshot.getResult(lockRead);
      if (lock.get(OWNER_FIELD) !== this.ownerId) return false;
      // Every takeover and save changes the version, so a delayed save cannot follow a newer one either.
      const save = new Transaction().requireVersion(this.lockKey, snapshot.getResult(versionRead));
      this.addChanges(save, fields, BigInt(lock.get(SAVED_GOLD_FIELD) ?? this.loadedGold));
      const result = await this.session.executeCommand(save.addCommand(this.leaseRenewal).buildCommand());
      if (result.isApplied) return true;
      if (result.failedGuardIndex !== VERSION_GUARD_INDEX) {
        await this.releaseLock();
        return false;
      }
    }
  }

  /** Returns false if the lock was lost before. */
  async releaseLock(): Promise<boolean> {
    const release = new Transaction()
      .requireField(this.lockKey, OWNER_FIELD, "EQ", this.ownerId)
      .addCommand(commands.deleteKeys(this.lockKey));
    return (await this.session.executeCommand(release.buildCommand())).isApplied;
  }

  private addChanges(save: Transaction, fields: Map<string, string>, savedGold: bigint): void {
    const gold = fields.get(GOLD_FIELD);
    if (gold !== undefined) {
      const goldChange = BigInt(gold) - savedGold;
      save.requireField(this.profileKey, GOLD_FIELD, "GE", -goldChange);
      save.addCommand(commands.incrementField(this.profileKey, GOLD_FIELD, goldChange));
      save.addCommand(commands.setField(this.lockKey, SAVED_GOLD_FIELD, gold));
    }
    const otherFields = new Map([...fields].filter(([name]) => name !== GOLD_FIELD));
    if (otherFields.size > 0) save.addCommand(commands.setFields(this.profileKey, otherFields));
  }
}
