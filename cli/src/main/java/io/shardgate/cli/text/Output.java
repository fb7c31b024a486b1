package io.shardgate.cli.text;

import java.util.function.Supplier;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** The {@code --json} option, and printing of a command's result in the chosen format. */
public final class Output {
    @Option(names = "--json", description = "Print the result as JSON.")
    private boolean isJson;

    public static ObjectNode createObject() {
        return JsonNodeFactory.instance.objectNode();
    }

    public boolean isJson() {
        return isJson;
    }

    public void printResult(JsonNode json, Object text) {
        printResult(() -> json, text::toString);
    }

    /** Builds only the chosen form of a large result. */
    public void printResult(Supplier<JsonNode> jsonFactory, Supplier<String> textFactory) {
        System.out.println(isJson ? JsonText.formatIndented(jsonFactory.get()) : textFactory.get());
    }

    public void printSummary(String summary) {
        printResult(createObject().put("summary", summary), summary);
    }
}
