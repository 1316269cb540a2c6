# The deployment lists the machines, so no inventory is needed. One may add how to reach them.
- name: Find the machines
  hosts: localhost
  gather_facts: false
  tasks:
    - name: Read the deployment
      ansible.builtin.import_role: {name: insitu, tasks_from: machines}
