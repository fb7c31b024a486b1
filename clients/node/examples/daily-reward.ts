// The cooldown is a key that expires. The transaction has no timestamp, so a repetition equals the original.
import { commands, type Session, Transaction } from "@shardgate/client";
import { checkAmount, GOLD_FIELD, getPlayerKey } from "./player.js";

const COOLDOWN_MILLIS = 24 * 60 * 60 * 1000;

/** Returns the player's new gold, or null during the cooldown. A repeated `claimId` gets the first result. */
export async function claimReward(session: Session, playerId: string, gold: number, claimId: string) {
  checkAmount(gold);
  const cooldownKey = getPlayerKey(playerId, "dailyReward");
  const grant = commands.incrementField(getPlayerKey(playerId, "profile"), GOLD_FIELD, gold);
  const claim = new Transaction()
    .requireVersion(cooldownKey, 0n)
    .addCommand(commands.setValue(cooldownKey, claimId, COOLDOWN_MILLIS))
    .addCommand(grant);
  const result = await session.executeCommand(claim.buildCommand().withRequestId(claimId));
  return result.isApplied ? result.getResult(grant) : null;
}
