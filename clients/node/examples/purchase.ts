import { commands, type Session, Transaction } from "@shardgate/client";
import { checkAmount, GOLD_FIELD, getPlayerKey } from "./player.js";

/** Returns the remaining gold, or null if there is less than `price`. A repeated `orderId` gets the first result. */
export async function buyItem(session: Session, playerId: string, item: string, price: number, orderId: string) {
  checkAmount(price);
  const profileKey = getPlayerKey(playerId, "profile");
  const payment = commands.incrementField(profileKey, GOLD_FIELD, -price);
  const purchase = new Transaction()
    .requireField(profileKey, GOLD_FIELD, "GE", price)
    .addCommand(payment)
    .addCommand(commands.incrementField(getPlayerKey(playerId, "inventory"), item, 1));
  const result = await session.executeCommand(purchase.buildCommand().withRequestId(orderId));
  return result.isApplied ? result.getResult(payment) : null;
}
