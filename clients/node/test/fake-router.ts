import { EventEmitter, on, once } from "node:events";
import net from "node:net";
import type { TestContext } from "node:test";
import { decodeArray } from "../src/decoders.js";
import { createParser, type Reply } from "../src/resp.js";

export const CLUSTER_ID_WITH_POOLS = 0x7000n << 48n;

/** Answers the handshake, and passes each CALL to the test. */
export async function startFakeRouter(context: TestContext, credentials = "game secret") {
  const events = new EventEmitter();
  const calls = on(events, "call");
  let lastSocket: net.Socket | undefined;
  const server = net.createServer({ noDelay: true }, (socket) => {
    lastSocket = socket;
    const handleRequest = (request: Reply) => {
      const [name, ...operands] = decodeArray(request).map(String);
      if (name === "CALL") events.emit("call", ...operands);
      else if (name === "AUTH") socket.write(operands.join(" ") === credentials ? "+OK\r\n" : "-WRONGPASS refused\r\n");
      else socket.write(`*3\r\n:${CLUSTER_ID_WITH_POOLS}\r\n:2\r\n*0\r\n`);
    };
    socket.on("data", createParser(handleRequest, handleRequest)).on("error", () => socket.destroy());
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close());
  return {
    address: `127.0.0.1:${(server.address() as net.AddressInfo).port}`,
    receiveCall: async () => (await calls.next()).value as string[],
    sendText: (text: string) => lastSocket?.write(text),
    disconnectClient: () => lastSocket?.destroy(),
  };
}
