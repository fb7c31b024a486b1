package example;

import io.shardgate.client.ClientSettings;
import io.shardgate.client.Commands;
import io.shardgate.client.Session;
import io.shardgate.client.ShardgateClient;
import java.util.List;

/** Counts a login. The arguments are the routers' addresses. */
public final class GameServer {
    private GameServer() {}

    public static void main(String[] arguments) {
        try (ShardgateClient client = ShardgateClient.connectToCluster(new ClientSettings(List.of(arguments)))) {
            Session session = client.createSession();
            long loginCount = session.executeCommand(Commands.incrementField("{example}:profile", "logins", 1));
            System.out.println(
                    "Login " + loginCount + " on Java " + Runtime.version().feature());
        }
    }
}
