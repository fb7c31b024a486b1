package io.shardgate.cli.admin;

import io.shardgate.cli.local.LocalCluster;
import io.shardgate.cli.local.LocalNode;
import io.shardgate.cli.process.Role;
import io.shardgate.cli.session.AdminSession;
import io.shardgate.cli.text.CliException;
import io.shardgate.cli.text.Output;
import io.shardgate.cli.text.ProgressLine;
import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import picocli.CommandLine.Mixin;
import tools.jackson.databind.JsonNode;

/** The options that every administrative command takes. */
public final class AdminOptions {
    @Mixin
    private ClusterSelection cluster;

    @Mixin
    private Output output;

    public AdminSession openSession() {
        return cluster.openSession(ProgressLine.TERMINAL);
    }

    public <R extends AdminResult> R executeCommand(AdminCommand command, Class<R> resultType) {
        try (AdminSession session = openSession()) {
            return session.executeCommand(command, resultType);
        }
    }

    /** Executes a command whose result is {@link AdminResult.Done}, and prints its summary. */
    public void executeAndPrint(AdminCommand command) {
        output.printSummary(executeCommand(command, AdminResult.Done.class).summary());
    }

    Duration getTimeout(Duration defaultTimeout) {
        return cluster.getTimeout(defaultTimeout);
    }

    boolean isClusterSpecified() {
        return cluster.isSpecified();
    }

    boolean isLocalRouter(String nodeId) {
        LocalCluster localCluster = cluster.findLocalCluster();
        return localCluster != null
                && localCluster.listNodes().stream()
                        .anyMatch(
                                node -> node.role() == Role.ROUTER && node.id().equals(nodeId));
    }

    List<String> listLocalRouters() {
        LocalCluster localCluster = cluster.findLocalCluster();
        if (localCluster == null) {
            throw new CliException("name the routers with --dir D or --router HOST:PORT,...");
        }
        return localCluster.listNodes().stream()
                .filter(node -> node.role() == Role.ROUTER)
                .map(LocalNode::getAddress)
                .toList();
    }

    void printSummary(String summary) {
        output.printSummary(summary);
    }

    void printResult(Supplier<JsonNode> jsonFactory, Supplier<String> textFactory) {
        output.printResult(jsonFactory, textFactory);
    }

    boolean isJson() {
        return output.isJson();
    }

    void printResult(JsonNode json, String text) {
        output.printResult(json, text);
    }
}
