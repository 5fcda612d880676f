# The upgrade from 0.2.0

An independent model-run test made a used cluster with the programs of 0.2.0, and upgraded it by the changelog's steps. It compared 412 values of 18 titles, 164 streams
and 63 links after the upgrade, after the restore of an etcd snapshot of 0.2.0, and after a wipe of etcd. All were equal on baf9b94. A second test repeated that on 378dad4, with and
without `etcd.password`. Resumes, playback URLs and titles restored from the backups of 0.2.0 matched too. An upgrade during a drain, a key rotation and a maintenance period also passed.

The text had four faults, which are corrected. Two steps needed the new programs before their installation, one named a file that the package lacked, and it said that the old CLI
was refused, although its commands that use only HTTP still work.

Not run: steps 2, 4, 5, 10 and 11, which change the users' own configuration and programs.
