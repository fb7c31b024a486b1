package io.shardgate.core.runtime;

import static java.util.Objects.requireNonNullElse;

/** The release that this process runs. */
public final class Release {
    /** Classes outside a jar have no version. */
    public static final String VERSION =
            requireNonNullElse(Release.class.getPackage().getImplementationVersion(), "unreleased");

    private Release() {}
}
