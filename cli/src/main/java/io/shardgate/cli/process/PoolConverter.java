package io.shardgate.cli.process;

import io.shardgate.core.admin.PoolSpecification;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses the value of {@code --pool}. {@link io.shardgate.protocol.command.PoolTable} checks the name and the limits. */
public final class PoolConverter implements ITypeConverter<PoolSpecification> {
    public static final String LABEL = "NAME=SHARDS[@REGION]";
    public static final String DESCRIPTION =
            "Create a pool beside the default one; may be repeated. Only a cluster that is created with a pool can add further ones.";

    private static final Pattern PATTERN = Pattern.compile("([^=]*)=([0-9]{1,9})(?:@(.*))?");

    @Override
    public PoolSpecification convert(String text) {
        Matcher matcher = PATTERN.matcher(text);
        if (!matcher.matches()) {
            throw new TypeConversionException("'" + text + "' must have the form " + LABEL + ", such as eu=256");
        }
        return new PoolSpecification(
                matcher.group(1),
                Integer.parseInt(matcher.group(2)),
                matcher.group(3) == null ? "" : new RegionConverter().convert(matcher.group(3)));
    }

    /** Parses the region of a binding, and turns {@code any} into an empty string. */
    public static final class RegionConverter implements ITypeConverter<String> {
        @Override
        public String convert(String name) {
            return name.equals("any") ? "" : new LocationNameConverter().convert(name);
        }
    }
}
