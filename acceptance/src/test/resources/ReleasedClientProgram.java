import io.shardgate.client.ClientSettings;
import io.shardgate.client.Command;
import io.shardgate.client.Commands;
import io.shardgate.client.NotAppliedException;
import io.shardgate.client.Session;
import io.shardgate.client.ShardgateClient;
import io.shardgate.client.Transaction;
import io.shardgate.client.TransactionResult;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;

/** Uses the client of release 0.1.0, whose jars are its class path, and prints the results. */
final class ReleasedClientProgram {
    private static final String PROFILE = "{released}:profile";

    public static void main(String[] arguments) {
        try (ShardgateClient client = ShardgateClient.connectToCluster(new ClientSettings(List.of(arguments[0])))) {
            Session session = client.createSession();
            runPurchase(session);
            Session resumed = client.resumeSession(session.exportToken());
            printResult("resumed session", new TreeMap<>(resumed.executeCommand(Commands.getAllFields(PROFILE))));
            printResult("fresh read", session.executeCommand(Commands.getField(PROFILE, "gold").withFreshRead()));
            printResult("missing key", session.executeCommand(Commands.getValue("{released}:missing")));
            transferLargeValue(session);
            scanFields(session);
            scanKeys(session, Integer.parseInt(arguments[1]));
            printError(session, Commands.getValue(PROFILE));
            printError(session, Commands.deleteKeys(PROFILE).withRequestId("order-7"));
            printError(session, new Transaction().addCommand(Commands.incrementValue(PROFILE, 1)).buildCommand());
        }
    }

    private static void runPurchase(Session session) {
        printResult(
                "added fields",
                session.executeCommand(Commands.setFields(PROFILE, Map.of("gold", "500", "name", "Ada"))));
        long version = session.executeCommand(Commands.getKeyVersion(PROFILE));
        Command<Long> payment = Commands.incrementField(PROFILE, "gold", -100);
        Command<TransactionResult> purchase = new Transaction()
                .requireVersion(PROFILE, version)
                .requireField(PROFILE, "gold", Transaction.Comparison.EQ, 500)
                .addCommand(payment)
                .buildCommand();
        for (String name : List.of("gold after purchase", "gold after duplicate")) {
            printResult(name, session.executeCommand(purchase.withRequestId("order-7")).getResult(payment));
        }
        printResult("failed guard", session.executeCommand(purchase).getFailedGuardIndex());
    }

    private static void transferLargeValue(Session session) {
        byte[] expected = new byte[600_000];
        new Random(1).nextBytes(expected);
        session.executeCommand(Commands.setValue("{released}:save", expected));
        byte[] actual = session.executeCommand(Commands.getBinaryValue("{released}:save")).orElseThrow();
        printResult("fragmented reply is intact", Arrays.equals(actual, expected));
    }

    private static void scanFields(Session session) {
        Map<String, String> items = new HashMap<>();
        for (int index = 0; index < 500; index++) {
            items.put("item-" + index, "1");
        }
        session.executeCommand(Commands.setFields("{released}:inventory", items));
        Set<String> names = new HashSet<>();
        String cursor = "0";
        do {
            var page = session.executeCommand(Commands.scanFields("{released}:inventory", cursor, 40));
            names.addAll(page.elements().keySet());
            cursor = page.cursor();
        } while (!cursor.equals("0"));
        printResult("scanned fields", names.size());
    }

    private static void scanKeys(Session session, int keyCount) {
        for (int index = 0; index < keyCount; index++) {
            session.executeCommand(Commands.setValue("{released}:key-" + index, "value"));
        }
        Set<String> keys = new HashSet<>();
        String cursor = "0";
        do {
            var page = session.executeCommand(Commands.scanKeys("{released}:key-*", cursor));
            keys.addAll(page.elements());
            cursor = page.cursor();
        } while (!cursor.equals("0"));
        printResult("scanned keys", keys.size());
    }

    private static void printError(Session session, Command<?> command) {
        try {
            printResult("unexpected success", session.executeCommand(command));
        } catch (NotAppliedException e) {
            printResult("error", e.getErrorCode());
        }
    }

    private static void printResult(String name, Object value) {
        System.out.println(name + ": " + value);
    }
}
